#!/bin/bash
mkdir -p /tmp/r; rm -f /tmp/r/*
H="bin/lineal-harness run --conflict-scope keys --secure --sdk-share 0 --report-networks office,lte"
f1() { s=$(($1*10)); n=$2; e=$3; shift 3
env $e taskset -c $((s+6))-$((s+9)) $H workloads/fleet_steady.json --scale 0.02 --server-count 3 --duration 22s --warmup 7s --drain-timeout 20s --server-cores $s-$((s+${C:-5})) --report /tmp/r/$n.json "$@" >/tmp/r/$n.log 2>&1; }
o4() { s=$(($1*8)); n=$2; e=$3; a=$4; shift 4
env $e taskset -c $((s+4))-$((s+7)) $H crews.json --duration 22s --warmup 3s --drain-timeout 15s --server-cores $s-$((s+3)) --fault '{"at_s":11,"for_s":9,"action":"'$a'","targets":["leader"]}' --report /tmp/r/$n.json "$@" >/tmp/r/$n.log 2>&1; }
dg() { s=$(($1*8)); taskset -c $((s+4))-$((s+7)) bin/lineal-harness run workloads/degraded_node.json --conflict-scope keys --report-networks office,lte --skip-faults --preload-events 20000 --duration 22s --drain-timeout 12s --server-cores $s-$((s+3)) --fault '{"at_s":10,"for_s":10,"action":"'$2'","targets":["leader"]'$3'}' --report /tmp/r/d_$2.json >/tmp/r/d_$2.log 2>&1; }
N="--server-count 12"; S=--server-flag=--no-steer-devices
if [[ $PWD == */start ]]; then
(f1 0 n3 A=1; C=1 f1 0 n3_2cores A=1) &
(f1 1 n12 A=1 $N; C=1 f1 1 n12_2cores A=1 $N) &
(f1 2 n12_unscaled EXP_UNSCALED=1 $N; f1 2 n12_e16_random "EXP_EPOCH=16ms EXP_RANDOM=1" $N) &
else
(o4 0 hang A=1 pause; o4 0 hang_spread EXP_SEED=spread pause $S; dg 0 slow_disk ',"delay_ms":100') &
(o4 1 hang_2s A=1 pause --contact-interval 2s; o4 1 hang_1s A=1 pause --contact-interval 1s; dg 1 limit_bandwidth ',"mbit_s":100') &
(o4 2 hang_500ms A=1 pause --contact-interval 500ms; o4 2 hang_standby EXP_STANDBY=1 pause; dg 2 limit_cpu ',"cpu_share":0.1') &
(o4 3 kill A=1 kill; o4 3 kill_spread EXP_SEED=spread kill $S; dg 3 kill) &
fi
wait; python3 sum.py /tmp/r/*.json | sed 's/\.json//; s/branch.*crew/crew/; s/regional.*//'
