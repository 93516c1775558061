package workload

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits of a workload file.
const (
	maxFileSize = 4 << 20
	maxCount    = 1 << 30 // stores, devices, jobs or events
	maxLength   = 1 << 20 // characters, words or objects of one field
	maxSeconds  = 1e7
	maxNumber   = 1e15
)

// Load reads and parses the workload file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load workload: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, fmt.Errorf("load workload: %w", err)
	}
	workload, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("load workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse parses and validates a workload. An error names the line or the key.
func Parse(data []byte) (*Workload, error) {
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("file exceeds %d bytes", maxFileSize)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("decode text: %w", err)
	}
	content, err := parseJSON(data)
	if err != nil {
		return nil, err
	}
	workload := readWorkload(value{content, "workload", &err})
	if err != nil {
		return nil, err
	}
	return workload, nil
}

// AddFault appends a fault, given as one JSON object of the list "faults".
func (w *Workload) AddFault(text string) error {
	content, err := parseJSON([]byte(text))
	if err != nil {
		return fmt.Errorf("fault %q: %w", text, err)
	}
	if fault := w.readFault(value{content, "fault", &err}); err == nil {
		w.Faults = append(w.Faults, fault)
	}
	return err
}

func readWorkload(v value) *Workload {
	// The version comes first, because another version may have other keys.
	version := v.readObject().getRequired("format_version")
	version.checkKind(version.readInteger(0, maxCount) == FormatVersion, "%d", FormatVersion)
	o := v.readObject("format_version", "name", "seed", "duration_s", "warmup_s", "drain_timeout_s", "server_count",
		"replica_count", "event_types", "networks", "groups", "faults")
	w := &Workload{
		Name:         o.getRequired("name").readString(),
		Duration:     o.getRequired("duration_s").readSeconds(),
		Warmup:       o.getOptional("warmup_s", 0).readSeconds(),
		DrainTimeout: o.getOptional("drain_timeout_s", 30).readSeconds(),
		ServerCount:  o.getRequired("server_count").readInteger(1, maxCount),
		ReplicaCount: o.getOptional("replica_count", 3).readInteger(1, maxCount),
	}
	seed := o.getRequired("seed")
	seedText, _ := seed.content.(json.Number)
	var err error
	w.Seed, err = seedText.Int64()
	seed.checkKind(err == nil, "a 64-bit integer")
	o.check(w.Warmup < w.Duration, "warmup_s is %v, expected less than duration_s %v", w.Warmup.Seconds(), w.Duration.Seconds())

	eventTypes := o.getRequired("event_types").readObject()
	for _, name := range eventTypes.listKeys() {
		w.EventTypes = append(w.EventTypes, readEventType(name, eventTypes.getRequired(name)))
	}
	for _, eventType := range w.EventTypes {
		eventTypes.check(eventType.OnConflict != Rewrite || !eventTypes.hasKey(eventType.Name+RejectedSuffix),
			"type %q is reserved for rewritten events", eventType.Name+RejectedSuffix)
	}
	networks := o.getRequired("networks").readObject()
	for index, name := range networks.listKeys() {
		w.Networks = append(w.Networks, readNetwork(name, index, networks.getRequired(name)))
	}
	for _, element := range o.getRequired("groups").readList() {
		group := w.readGroup(element)
		element.check(w.findGroupIndex(group.Name) < 0, "duplicate group name %q", group.Name)
		w.Groups = append(w.Groups, group)
	}
	if o.check(len(w.Groups) > 0, "groups is empty") {
		for _, element := range o.readOptionalList("faults") {
			w.Faults = append(w.Faults, w.readFault(element))
		}
	}
	return w
}

func (w *Workload) findGroupIndex(name string) int {
	return slices.IndexFunc(w.Groups, func(group *Group) bool { return group.Name == name })
}

// readDistribution requires all parameters to lie in [low, high].
func readDistribution(v value, low, high float64) Distribution {
	if _, isObject := v.content.(map[string]any); !isObject {
		return NewConstant(v.readNumber(low, high))
	}
	o := v.readObject("uniform", "lognormal")
	o.check(len(o.members) == 1, `expected exactly one of "uniform" and "lognormal"`)
	if o.hasKey("uniform") {
		list := o.getRequired("uniform")
		if bounds := list.readList(); list.checkKind(len(bounds) == 2, "[a, b]") {
			start := bounds[0].readNumber(low, high)
			return NewUniform(start, bounds[1].readNumber(start, high))
		}
		return Distribution{}
	}
	list := o.getRequired("lognormal")
	if parameters := list.readList(); list.checkKind(len(parameters) == 3, "[median, p99, max]") {
		median := parameters[0].readNumber(0, maxNumber)
		parameters[0].checkKind(median > 0, "a positive median")
		return NewLogNormal(median, parameters[1].readNumber(median, maxNumber), parameters[2].readNumber(0, high))
	}
	return Distribution{}
}

func readNetwork(name string, index int, v value) *Network {
	o := v.readObject("rtt_ms", "down_mbit_s", "up_mbit_s", "stalls_per_min", "stall_ms", "disconnects_per_hour",
		"outage_ms", "silent_share")
	return &Network{
		Name:               name,
		Index:              index,
		RoundTripMs:        readDistribution(o.getRequired("rtt_ms"), 0, maxSeconds*1000),
		DownMbitRate:       o.getRequired("down_mbit_s").readNumber(1e-6, maxNumber),
		UpMbitRate:         o.getRequired("up_mbit_s").readNumber(1e-6, maxNumber),
		StallsPerMinute:    o.getOptional("stalls_per_min", 0).readNumber(0, 60_000),
		StallMs:            readDistribution(o.getOptional("stall_ms", 0), 0, maxSeconds*1000),
		DisconnectsPerHour: o.getOptional("disconnects_per_hour", 0).readNumber(0, 3_600_000),
		OutageMs:           readDistribution(o.getOptional("outage_ms", 0), 0, maxSeconds*1000),
		SilentShare:        o.getOptional("silent_share", 0).readNumber(0, 1),
	}
}

func (w *Workload) readGroup(v value) *Group {
	o := v.readObject("name", "store_count", "device_count", "writer_count", "events_per_s", "store_skew", "bursts",
		"device_skew", "job_count", "job_skew", "event_mix", "network_mix", "preload_events", "offline", "readers", "filtered_device_count", "job_stride")
	group := &Group{
		Name:          o.getRequired("name").readString(),
		StoreCount:    o.getRequired("store_count").readInteger(1, maxCount),
		DeviceCount:   o.getRequired("device_count").readInteger(1, maxLength),
		EventRate:     o.getRequired("events_per_s").readNumber(0, maxCount),
		StoreSkew:     o.getOptional("store_skew", 0).readNumber(0, 100),
		DeviceSkew:    o.getOptional("device_skew", 0).readNumber(0, 100),
		JobCount:      o.getRequired("job_count").readInteger(1, 16*maxLength),
		JobSkew:       o.getOptional("job_skew", 0).readNumber(0, 100),
		EventMix:      readMix(o.getRequired("event_mix"), w.EventTypes, func(t *EventType) string { return t.Name }),
		NetworkMix:    readMix(o.getRequired("network_mix"), w.Networks, func(n *Network) string { return n.Name }),
		PreloadEvents: readDistribution(o.getOptional("preload_events", 0), 0, maxCount),
	}
	group.WriterCount = o.getOptional("writer_count", group.DeviceCount).readInteger(0, group.DeviceCount)
	_, maxPreloadCount := group.PreloadEvents.GetRange()
	o.check(group.WriterCount > 0 || (group.EventRate == 0 && maxPreloadCount < 1), "writer_count is 0, but the group has events")
	for _, element := range o.readOptionalList("bursts") {
		burst := element.readObject("at_s", "for_s", "factor")
		start := burst.getRequired("at_s").readSeconds()
		group.Bursts = append(group.Bursts,
			Burst{start, start + burst.getRequired("for_s").readSeconds(), burst.getRequired("factor").readNumber(0, 1e6)})
	}
	for _, element := range o.readOptionalList("offline") {
		group.OfflineRules = append(group.OfflineRules, group.readOfflineRule(element))
	}
	for _, element := range o.readOptionalList("readers") {
		group.ReaderRules = append(group.ReaderRules, w.readReaderRule(group, element))
	}
	group.readFilterKeys(o)
	return group
}

func readMix[T any](v value, candidates []T, getName func(T) string) []Weighted[T] {
	var mix []Weighted[T]
	o, total := v.readObject(), 0.0
	for _, name := range o.listKeys() {
		index := slices.IndexFunc(candidates, func(candidate T) bool { return getName(candidate) == name })
		if o.check(index >= 0, "%q is not defined", name) {
			weight := o.getRequired(name).readNumber(0, maxNumber)
			mix, total = append(mix, Weighted[T]{candidates[index], weight}), total+weight
		}
	}
	o.check(total > 0, "no weight is positive")
	return mix
}

func (g *Group) readOfflineRule(v value) OfflineRule {
	o := v.readObject("first_device", "device_count", "from_s", "until_s", "backlog_events", "pending_events")
	from := o.getOptional("from_s", nil)
	rule := OfflineRule{
		FirstDevice:   o.getOptional("first_device", 0).readInteger(0, g.DeviceCount-1),
		StartsOffline: from.isNull(),
		UntilSeconds:  readDistribution(o.getRequired("until_s"), 0, maxSeconds),
		BacklogEvents: readDistribution(o.getOptional("backlog_events", 0), 0, maxCount),
		PendingEvents: readDistribution(o.getOptional("pending_events", 0), 0, maxCount),
	}
	rule.DeviceCount = o.getRequired("device_count").readInteger(0, g.DeviceCount-rule.FirstDevice)
	if !rule.StartsOffline {
		rule.From = from.readSeconds()
	}
	for index, other := range g.OfflineRules {
		isOverlapping := max(rule.FirstDevice, other.FirstDevice) < min(rule.FirstDevice+rule.DeviceCount, other.FirstDevice+other.DeviceCount)
		o.check(!isOverlapping || !rule.StartsOffline || !other.StartsOffline, "a device also starts offline by rule %d", index)
	}
	return rule
}

func (w *Workload) readReaderRule(group *Group, v value) ReaderRule {
	o := v.readObject("reader_count", "first_device", "network", "include_pending", "backlog_events", "page_size", "events_per_s")
	rule := ReaderRule{
		ReaderCount:     o.getOptional("reader_count", 1).readInteger(0, maxLength),
		IncludesPending: o.getOptional("include_pending", false).readBool(),
		BacklogCount:    o.getOptional("backlog_events", 0).readInteger(0, maxCount),
		PageSize:        o.getOptional("page_size", 0).readInteger(0, maxCount),
		EventRate:       o.getOptional("events_per_s", 0).readNumber(0, maxNumber),
	}
	firstDevice, network := o.getOptional("first_device", nil), o.getOptional("network", nil)
	o.check(firstDevice.isNull() != network.isNull(), `expected exactly one of "first_device" and "network"`)
	if network.isNull() {
		rule.FirstDevice = firstDevice.readInteger(0, group.DeviceCount-1)
		o.check(rule.FirstDevice+rule.ReaderCount <= group.DeviceCount, "first_device + reader_count is %d, maximum %d",
			rule.FirstDevice+rule.ReaderCount, group.DeviceCount)
		return rule
	}
	rule.Network = w.FindNetwork(network.readString())
	network.checkKind(rule.Network != nil, "the name of a network")
	o.check(!rule.IncludesPending, "include_pending requires first_device")
	return rule
}

func (w *Workload) readFault(v value) Fault {
	o, knownKeys := v.readObject(), []string{"at_s", "for_s", "action", "targets", "group", "resolve_at_s"}
	readParameter := func(key string, low, high float64) float64 {
		knownKeys = append(knownKeys, key)
		return o.getRequired(key).readNumber(low, high)
	}
	start := o.getRequired("at_s")
	group := o.getOptional("group", w.Groups[0].Name)
	fault := Fault{
		Start:       start.readSeconds(),
		ResolveTime: o.getOptional("resolve_at_s", start.content).readSeconds(),
		Action: readOption(o.getRequired("action"), Kill, Pause, PowerLoss, Partition, PartitionOutbound, WipeDisk, RestoreDisk,
			Isolate, Delay, LimitBandwidth, LimitCPU, SlowDisk),
		GroupIndex: w.findGroupIndex(group.readString()),
	}
	switch fault.Action {
	case Delay, SlowDisk:
		fault.Delay = ToDuration(readParameter("delay_ms", 0, 3.6e6) / 1000)
	case LimitBandwidth:
		fault.MbitRate = readParameter("mbit_s", 0.001, 1e6)
	case LimitCPU:
		fault.CPUShare = readParameter("cpu_share", 0, 1)
	}
	v.readObject(knownKeys...)
	fault.End = fault.Start + o.getRequired("for_s").readSeconds()
	group.checkKind(fault.GroupIndex >= 0, "the name of a group")
	o.check(fault.ResolveTime <= fault.Start, "resolve_at_s is after at_s")
	for _, element := range o.getRequired("targets").readList() {
		role := readOption(element, Leader, FirstFollower, SecondFollower, MostConnected, AllNodes)
		isMissing := (role == FirstFollower && w.ReplicaCount < 2) || (role == SecondFollower && w.ReplicaCount < 3)
		element.check(!isMissing, "replica_count %d leaves no %s", w.ReplicaCount, role)
		fault.Targets = append(fault.Targets, role)
	}
	o.check(len(fault.Targets) > 0, "targets is empty")
	return fault
}

func readEventType(name string, v value) *EventType {
	o := v.readObject("fields", "on_conflict")
	eventType := &EventType{Name: name, fields: readFields(o.getRequired("fields"))}
	if policy := o.getOptional("on_conflict", nil); !policy.isNull() {
		eventType.OnConflict = readOption(policy, Drop, Rewrite, Retry)
	}
	for _, standard := range standardFields {
		isDefined := slices.ContainsFunc(eventType.fields, func(other field) bool { return other.name == standard.name })
		o.check(!isDefined, "field name %q is reserved", standard.name)
		if standard.kind != revisionField || eventType.IsConditional() {
			standard.key = quote(standard.name) + ":"
			if standard.kind == typeField {
				standard.options = []string{quote(name)}
			}
			eventType.fields = append(eventType.fields, standard)
		}
	}
	slices.SortFunc(eventType.fields, func(a, b field) int { return strings.Compare(a.name, b.name) })
	return eventType
}

func readFields(v value) []field {
	var fields []field
	o := v.readObject()
	for _, name := range o.listKeys() {
		result := readField(o.getRequired(name))
		result.name, result.key = name, quote(name)+":"
		fields = append(fields, result)
	}
	return fields
}

func readField(v value) field {
	if _, isString := v.content.(string); isString {
		return field{kind: readOption(v, uuidField)}
	}
	o := v.readObject("int", "decimal", "enum", "hex", "base64", "text", "array", "fields")
	if o.hasKey("array") {
		o = v.readObject("array", "fields")
		return field{kind: arrayField, distribution: readDistribution(o.getRequired("array"), 0, maxLength), fields: readFields(o.getRequired("fields"))}
	}
	if !o.checkKind(len(o.members) == 1 && !o.hasKey("fields"), "exactly one field generator") {
		return field{}
	}
	result := field{kind: fieldKind(o.listKeys()[0])}
	argument := o.getRequired(string(result.kind))
	switch result.kind {
	case enumField:
		for _, element := range argument.readList() {
			result.options = append(result.options, formatOption(element))
		}
		argument.check(len(result.options) > 0, "the list is empty")
		result.optionChoice = newZipfChoice(len(result.options), 1)
	case integerField, decimalField:
		result.distribution = readDistribution(argument, -maxNumber, maxNumber)
	default:
		result.distribution = readDistribution(argument, 0, maxLength)
	}
	return result
}

// formatOption returns the JSON text of an entry of an enum.
func formatOption(v value) string {
	switch content := v.content.(type) {
	case string:
		return quote(content)
	case json.Number, bool:
		return fmt.Sprint(content)
	default:
		v.checkKind(v.isNull(), "a string, number, boolean or null")
		return "null"
	}
}
