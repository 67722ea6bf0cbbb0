"""Times the plan that the planner chooses against each plan that can be forced."""
