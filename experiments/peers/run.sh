#!/usr/bin/env bash
# Starts three nodes of one system on cores 0-3, loads them from cores 8-15, and prints the rates.
# Usage: run.sh socket|http|etcd|nats [FLAGS], with jq and tagalong, etcd or nats-server on the PATH. The first two are Tagalong.
# $NODES and $LOAD name other cores.
set -eu
cd "$(dirname "$0")"
system=$1
shift
data=$(mktemp -d) pids=() lo=127.0.0.1
trap 'kill "${pids[@]}"; wait; rm -rf "$data"' EXIT
go build -o "$data/load" .

start() {
	taskset -c "${NODES:-0-3}" "$@" >"$data/${#pids[@]}.log" 2>&1 &
	pids+=($!)
}

case $system in
socket | http)
	start tagalong up --city three.toml --dir "$data/city"
	until [ -f "$data/city/cluster.json" ]; do kill -0 "${pids[0]}"; sleep 0.2; done
	where=(-urls "$(jq -r '[.nodes[].url] | join(",")' "$data/city/cluster.json")" -token "$(jq -r .token "$data/city/cluster.json")")
	;;
etcd)
	for i in 1 2 3; do
		start etcd --name n$i --data-dir "$data/n$i" --log-level error \
			--listen-client-urls http://$lo:1237$i --advertise-client-urls http://$lo:1237$i \
			--listen-peer-urls http://$lo:1238$i --initial-advertise-peer-urls http://$lo:1238$i \
			--initial-cluster n1=http://$lo:12381,n2=http://$lo:12382,n3=http://$lo:12383
	done
	where=(-urls "http://$lo:12371,http://$lo:12372,http://$lo:12373")
	;;
nats)
	for i in 1 2 3; do
		cat >"$data/n$i.conf" <<-END
			server_name: n$i
			listen: $lo:1422$i
			jetstream { store_dir: "$data/n$i", sync_interval: always }
			cluster { name: c, listen: $lo:1622$i, routes: ["nats://$lo:16221", "nats://$lo:16222", "nats://$lo:16223"] }
		END
		start nats-server -c "$data/n$i.conf"
	done
	where=(-urls "nats://$lo:14221,nats://$lo:14222,nats://$lo:14223")
	;;
esac

taskset -c "${LOAD:-8-15}" "$data/load" -system "$system" "${where[@]}" "$@"
