# The planner doesn't know that followers answer a far entry.
s/(shortcutFrom += )10.0/\11e9/
