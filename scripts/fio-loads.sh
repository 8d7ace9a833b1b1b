#!/usr/bin/env bash
# Runs the fio loads of docs/performance.md over NBD, and prints a line for each.
# Needs fio with its nbd engine, and jq.
set -euo pipefail

usage() {
	cat >&2 <<'END'
usage: fio-loads.sh lab BINARY
         measure a throwaway lab of that causeway program, in $TMPDIR or /tmp
       fio-loads.sh video BINARY
         the same for large requests, and for reads from disk
       fio-loads.sh nbd 'URI URI URI' 'SERVER_PID ...' ['OTHER_PID ...']
         measure any three filled NBD exports, OVERWRITING them; count those processes' CPU time
         (each must let two connections write: for causeway, a --shared volume as VOLUME/@, where @ becomes each one's tag)

Environment (default): SECONDS_EACH (10), and for a lab VOLUME_MIB (1024).
END
	exit 2
}

# ticks PID... prints the user and system time that the processes have used.
ticks() {
	local pid stat fields sum=0
	for pid; do
		stat=$(<"/proc/$pid/stat")
		read -ra fields <<<"${stat##*) }"
		sum=$((sum + fields[11] + fields[12]))
	done
	echo $sum
}

# run EXPORTS FIO_ARGS... runs a job on each of the first so many exports, and prints fio's JSON for them together.
run() {
	local uri arg n connections=1 args=() jobs=()
	for arg in "${@:2}"; do # fio's own copies of a job would have one tag
		if [[ $arg == --numjobs=* ]]; then connections=${arg#*=}; else args+=("$arg"); fi
	done
	for uri in "${URIS[@]:0:$1}"; do
		for ((n = 1; n <= connections; n++)); do jobs+=(--name=load "--uri=${uri/%\/@//fio$n}"); done
	done
	fio --ioengine=nbd --group_reporting --lat_percentiles=1 --output-format=json "${args[@]}" "${jobs[@]}" | sed -n '/^{/,$p'
}

# load NAME EXPORTS FIO_ARGS...
load() {
	local servers others result
	servers=$(ticks "${SERVERS[@]}") others=$(ticks "${OTHERS[@]}")
	result=$(run "${@:2}" --time_based "--runtime=${SECONDS_EACH:-10}" --randrepeat=0)
	servers=$(($(ticks "${SERVERS[@]}") - servers)) others=$(($(ticks "${OTHERS[@]}") - others))
	jq -r --arg name "$1" --argjson servers "$servers" --argjson others "$others" --argjson hz "$(getconf CLK_TCK)" '
		.jobs[0] | (.read.total_ios + .write.total_ios) as $ios | (($servers + $others) / $hz) as $cpu |
		(if .read.total_ios > 0 then .read else .write end).lat_ns.percentile as $p |
		[$name] + ([.read.iops + .write.iops, (.read.bw + .write.bw) / 1024, $ios / $cpu,
			(.read.io_bytes + .write.io_bytes) / 1048576 / $cpu, $ios * $hz / $servers,
			$p["50.000000"] / 1000, $p["99.000000"] / 1000] | map(round)) | @tsv' <<<"$result"
}

# warm SIZE reads everything twice, since a cache may take a range only at its second read.
warm() { run 3 "--bs=$1" --iodepth=8 --rw=read --loops=2 >/dev/null; }

heading() { printf 'load\tIOPS\tMiB/s\tIOPS/core\tMiB/s/core\tIOPS/server-core\tp50-us\tp99-us\n'; }

measure() {
	# Depth 32 is two connections, since some servers work on only 16 requests of each.
	local deep=(3 --bs=4k --iodepth=16 --numjobs=2 --norandommap) large=(3 --bs=1m --iodepth=8)
	warm 1m
	heading
	load read-1m "${large[@]}" --rw=read
	load read-depth1 1 --bs=4k --rw=randread
	load read-4k "${deep[@]}" --rw=randread
	load mix-4k "${deep[@]}" --rw=randrw --rwmixread=70 --random_distribution=zipf:0.99
	load write-depth1 1 --bs=4k --rw=randwrite
	load write-4k "${deep[@]}" --rw=randwrite
	load write-1m "${large[@]}" --rw=write
}

drop_caches() {
	local file
	for file in "$CAUSEWAY_DIR"/nodes/*/data-*; do dd "if=$file" iflag=nocache count=0 status=none; done
}

# from_disk is load, while the servers' data is dropped from the page cache several times a second.
from_disk() {
	drop_caches
	while sleep 0.2; do drop_caches; done &
	DROPPER=$!
	load "$@"
	kill "$DROPPER"
	DROPPER=
}

measure_video() {
	local small=(3 --bs=4k --iodepth=32) size
	heading
	from_disk disk-4k "${small[@]}" --rw=randread # fio reads no block twice before it has read them all
	warm 1m
	load cache-4k "${small[@]}" --rw=randread
	load cache-1m 3 --bs=1m --iodepth=8 --rw=read
	load stream 1 --bs=1m --iodepth=16 --rw=read "--size=$((MIB / 16))m" # one unit
	for size in 1m 4m 256k; do
		drop_caches
		warm $size # so that the load has no second reads, which video that is played once has not
		from_disk disk-$size 3 --bs=$size --iodepth=8 --rw=read
	done
	load write-1m 3 --bs=1m --iodepth=8 --rw=write
	load write-4k "${small[@]}" --rw=randwrite
}

# start_lab BINARY VOLUME_FLAG...
start_lab() {
	local nodes address volume
	BINARY=$1
	CAUSEWAY_DIR=$(mktemp -d)
	export CAUSEWAY_DIR
	trap '[[ -z $DROPPER ]] || kill "$DROPPER"; "$BINARY" down >/dev/null || true; rm -rf "$CAUSEWAY_DIR"' EXIT
	"$BINARY" up --detach >/dev/null
	nodes=$("$BINARY" lab nodes --json)
	for address in $(jq -r '.[].nbd // empty' <<<"$nodes"); do
		volume=fio${#URIS[@]}
		# Sixteen units, so that a small volume spreads over the servers as a large one does.
		"$BINARY" volume create "$volume" "${@:2}" --size "${MIB}MiB" --unit-size "$((MIB / 16))MiB" >/dev/null
		URIS+=("nbd://$address/$volume/@")
	done
	mapfile -t SERVERS < <(jq '.[] | select(.role == "server").pid' <<<"$nodes")
	mapfile -t OTHERS < <(jq '.[] | select(.role != "server").pid' <<<"$nodes")
	run 3 --rw=write --bs=4m --iodepth=4 >/dev/null
}

# in_lab FUNCTION measures, and warns of any decision other than clients' taking and leaving volumes.
in_lab() {
	local epoch
	epoch=$("$BINARY" status --json | jq .epoch)
	"$1"
	if [[ $("$BINARY" decisions --json --since "$epoch" | jq 'map(select(.action != "own-volume" and .action != "free-volume")) | length') != 0 ]]; then
		echo "fio-loads.sh: the managers made decisions meanwhile, so the cluster may not have been healthy" >&2
	fi
}

URIS=() SERVERS=() OTHERS=() DROPPER='' MIB=${VOLUME_MIB:-1024}
case ${1:-}:$# in
lab:2)
	start_lab "$2" --shared # some loads write through two connections
	in_lab measure
	;;
video:2)
	start_lab "$2"
	in_lab measure_video
	;;
nbd:[34])
	read -rd '' -a URIS <<<"$2" || true
	read -rd '' -a SERVERS <<<"$3" || true
	read -rd '' -a OTHERS <<<"${4:-}" || true
	((${#URIS[@]} == 3 && ${#SERVERS[@]} > 0)) || usage
	measure
	;;
*) usage ;;
esac
