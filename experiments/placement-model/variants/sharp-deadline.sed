# A call is taken to be safe 3 ms inside the deadline.
s/(tail += )2.0/\10.8/
