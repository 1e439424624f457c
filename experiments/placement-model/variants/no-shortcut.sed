# The planner doesn't know that followers answer a far entry.
s/(quickSync += )10.0/\11e9/
