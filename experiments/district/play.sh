#!/usr/bin/env bash
# Starts a new city with one binary, plays it with another, and prints the lines of the report that the docs quote.
# Usage: play.sh NODES GENERATOR CITY REPLAY-ARGUMENTS...
set -u
nodes=$1 generator=$2 city=$3
shift 3

sync # or the kernel writes the builds back during the run, and stalls every node's disk
work=$(mktemp -d)
"$nodes" up --city "$city" --dir "$work/city" >"$work/up.log" 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -rf "$work"' EXIT
until [ -f "$work/city/cluster.json" ]; do
	kill -0 $up || { cat "$work/up.log"; exit 1; }
	sleep 0.2
done

"$generator" replay "$@" --dir "$work/city" >"$work/report" 2>&1
status=$?
rows='all calls|births|in a cell|worst 10|Misses|calls whose|.*next answer|Attempts|Refusals|Failovers|Syncs|Memory|Generator|CPU|PASS|FAIL|[0-9.]+% of'
[ $status = 0 ] || tail -n 8 "$work/report"
grep -E "^($rows)" "$work/report" | tr -s ' '
exit $status
