#!/usr/bin/env bash
# Starts three nodes of one system on cores 0-3, loads them from cores 8-15, and prints the rates.
# Usage: run.sh socket|http|etcd|nats [FLAGS], with jq and tagalong, etcd or nats-server (see build.sh) on the PATH. The first two are Tagalong.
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
			--listen-client-urls http://$lo:2237$i --advertise-client-urls http://$lo:2237$i \
			--listen-peer-urls http://$lo:2238$i --initial-advertise-peer-urls http://$lo:2238$i \
			--initial-cluster n1=http://$lo:22381,n2=http://$lo:22382,n3=http://$lo:22383
	done
	where=(-urls "http://$lo:22371,http://$lo:22372,http://$lo:22373")
	;;
nats)
	for i in 1 2 3; do
		cat >"$data/n$i.conf" <<-END
			server_name: n$i
			listen: $lo:2222$i
			jetstream { store_dir: "$data/n$i", sync_interval: always }
			cluster { name: c, listen: $lo:2232$i, routes: ["nats://$lo:22321", "nats://$lo:22322", "nats://$lo:22323"] }
		END
		start nats-server -c "$data/n$i.conf"
	done
	where=(-urls "nats://$lo:22221,nats://$lo:22222,nats://$lo:22223")
	;;
esac

taskset -c "${LOAD:-8-15}" "$data/load" -system "$system" "${where[@]}" "$@"
