"""What the engine claims of single jobs, each shown with its figure on a consortium of any size."""
