# A resent write stands in for the first

## The problem
A token names pending writes by position in a site's stream. A player with two `local` writes who left that site could save the first
elsewhere, but the second's token named the first by its old position, and so did the session. Both waited for the old site, though
the client held everything that they stood for.

## Options
Only the last was built, so there are no figures to compare.

| option | against it |
| --- | --- |
| the client drops the old site from its session after resending | it can't tell whether it also saw another player's write there |
| the token names its last write's request ID, and a state that has that ID will do | another client may send that ID without the earlier writes |
| the token lists the IDs of all its pending writes | 17 bytes a write in every call, and up to 1,024 writes |
| a resend carries the first answer's token as a receipt, and the new token says "position p of that stream is rerun here" | both clients change a little |

Reruns of adjoining positions merge, so a token stays small. A stream is met when its committed position and the reruns leave no gap,
so another player's write in between still makes the session wait, as it must.

## A wrong first draft
I first let a rerun stand without saying where. A player who goes from cut-off A to cut-off B and back would then hold "A's are rerun"
and "B's are rerun", and any third site would accept that token with neither. So a rerun names the position that holds it, and that
position must be held outright.
