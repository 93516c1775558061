# Draws the trade-off between fast and slow links, from results of bench/contention.
# Usage: gnuplot -c THIS_FILE docs/slow-links.tsv docs/slow-links.svg
set terminal svg size 1100,460 font "sans-serif,13" background "white" noenhanced
set output ARG2
set datafile separator tab

array policies[3] = ["groups", "wait", "demotion"]
array policy_titles[3] = ["Groups", "Wait limit (SlowWait)", "Wait limit and demotion (default: 0.7 s)"]
array colors[3] = ["#888888", "#d55e00", "#0072b2"]
array columns[2] = ["fast_p50_ms", "fast_p99_ms"]
array axis_titles[2] = ["Fast links, p50 in s", "Fast links, p99 in s"]
get_seconds(name, policy) = strcol("policy") eq policies[policy] ? column(name) / 1000.0 : NaN

set yrange [0:10]
set xrange [0:*]
set grid
set key bottom right
set ylabel "All devices, p99 in s"
set multiplot layout 1,2 title "depot.json in store scope, commit to visible"
do for [panel = 1:2] {
	set xlabel axis_titles[panel]
	plot for [policy = 1:3] ARG1 using (get_seconds(columns[panel], policy)):(get_seconds("all_p99_ms", policy)) \
			with linespoints pointtype 7 pointsize 0.7 linecolor rgb colors[policy] title policy_titles[policy], \
		for [policy = 2:4 - panel] ARG1 using (get_seconds(columns[panel], policy)):(get_seconds("all_p99_ms", policy)):(strcol("setting")) \
			with labels font ",10" rotate by 45 offset (policy == 3 ? -1.5 : 2.5),(policy == 3 ? -0.7 : 1.1) textcolor rgb colors[policy] notitle
}
unset multiplot
