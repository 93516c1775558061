# Draws the results of compare-policies.sh. Usage: gnuplot -c THIS_FILE RESULTS.tsv CHART.svg
results_path = ARG1
set terminal svg size 1180,760 font "sans-serif,13" background "white" noenhanced
set output ARG2
set datafile separator tab

array loads[4] = ["0ms", "60ms", "depot", "conflicts"]
array load_titles[4] = ["No link delay", "60 ms round trip", "Depot links", "Depot links, most events conflict"]
array policies[4] = ["retry", "backoff", "turns", "queue"]
array policy_titles[4] = ["Reject and retry", "Retry with backoff", "Exclusive turns", "Rebase queue"]
array colors[4] = ["#d55e00", "#e69f00", "#999999", "#0072b2"]
array axis_titles[3] = ["Resolved events/s (2,000 offered)", "Starved writers, %", "Commit to visible, p99 in s"]

get_position(policy) = (column("writers") > 300) - (column("writers") < 300) + 0.22 * (policy - 2.5)
get_metric(row) = row == 1 ? column("resolved_per_s") : row == 2 ? 100.0 * column("starved") / column("writers") : column("p99_ms") / 1000.0
get_value(row, load, policy) = strcol("load") eq loads[load] && strcol("policy") eq policies[policy] ? get_metric(row) : NaN
format_count(value) = value >= 1000 ? sprintf("%.1fk", value / 1000.0) : sprintf("%.0f", value)
format_value(value) = value > 0 && value < 9.95 ? sprintf(value < 0.095 ? "%.2f" : "%.1f", value) : format_count(value)

set xrange [-1.55:1.55]
set xtics ("10 writers" -1, "300" 0, "1,000" 1) nomirror scale 0
set ytics nomirror
set border 3 linecolor "#555555"
set grid ytics linetype 1 linecolor "#e8e8e8"
set style fill solid noborder
set boxwidth 0.19
unset key
do for [policy = 1:4] {
	x = 0.1 + 0.15 * policy
	set object policy rectangle from screen x,0.965 to screen x + 0.015,0.98 fillcolor rgb colors[policy] fillstyle solid noborder
	set label policy policy_titles[policy] at screen x + 0.02,0.973
}
set multiplot layout 3,4 margins 0.075,0.99,0.05,0.89 spacing 0.02,0.06
do for [row = 1:3] {
	if (row == 1) { set yrange [0:2400] }
	if (row == 2) { set yrange [0:112]; set ytics 25 }
	if (row == 3) { set logscale y; set yrange [0.01:100]; set ytics 10; unset mytics }
	do for [load = 1:4] {
		set title (row == 1 ? load_titles[load] : "")
		set ylabel (load == 1 ? axis_titles[row] : "")
		set format y (load == 1 ? "%g" : "")
		plot for [policy = 1:4] results_path using (get_position(policy)):(get_value(row, load, policy)) \
				with boxes linecolor rgb colors[policy], \
			for [policy = 1:4] results_path using (get_position(policy)):(get_value(row, load, policy)):(format_value(get_metric(row))) \
				with labels offset 0,0.5 font ",9"
		unset object
		unset label
	}
}
unset multiplot
