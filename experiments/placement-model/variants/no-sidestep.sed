# Seats that are down stay until they are lost.
s/(outageMargin += )1.0/\1-1e9/
