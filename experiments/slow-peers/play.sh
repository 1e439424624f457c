#!/usr/bin/env bash
# Starts a city, stalls some of its edges once the players are seeded, and prints the report's main lines.
# Usage: play.sh BINARY CITY "NODE=SHARE ..." REPLAY-ARGUMENTS...
set -u
tagalong=$1 city=$2 stalls=$3
shift 3

work=$(mktemp -d)
"$tagalong" up --city "$city" --dir "$work/city" >"$work/up.log" 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -rf "$work"' EXIT
until [ -f "$work/city/cluster.json" ]; do
	kill -0 $up || { cat "$work/up.log"; exit 1; }
	sleep 0.2
done

"$tagalong" replay "$@" --dir "$work/city" >"$work/report" 2>&1 &
replay=$!
until grep -q playing "$work/report" || ! kill -0 $replay; do sleep 0.2; done
for stall in $stalls; do
	"$tagalong" fault stall "${stall%=*}" --share "${stall#*=}" --dir "$work/city"
done
wait $replay
grep -m1 playing "$work/report"
grep -E '^(all calls|strict|bounded w|causal|in a cell|Failovers|Messages|Syncs|CPU|PASS|FAIL)' "$work/report" | tr -s ' '
find "$work/city" -name "*-e*.log" -exec grep -H diverting {} + | sed "s,^[^:]*/,,"
