# The planner doesn't know that followers answer a far entry.
s/(shortcutFrom += )11.0/\11e9/
