# Testers, and two more checks
