# A caller that goes back and forth is followed like any other.
s/(mostWavers += )2/\10/
