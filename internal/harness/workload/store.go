package workload

import (
	"iter"
	"math"
	"slices"
	"strconv"
	"time"
)

// preloadInterval is the mean time in seconds between events before time 0.
const preloadInterval = 0.05

// Generator holds the tables that the stores of a workload share.
type Generator struct {
	Workload   *Workload
	seedKey    streamKey
	words      []string
	wordChoice choice
	groups     []groupTables
}

type groupTables struct {
	writers, jobs, eventTypes, networks choice
	totalStoreWeight                    float64
	segments                            []rateSegment
}

// rateSegment is a period with a constant rate. It starts at the end of the
// previous segment.
type rateSegment struct{ endSeconds, factor float64 }

// NewGenerator returns the generator of w, which must not change afterwards.
func NewGenerator(w *Workload) *Generator {
	seedKey := streamKey(fnvOffsetBasis).addText(strconv.FormatInt(w.Seed, 10))
	g := &Generator{Workload: w, seedKey: seedKey, words: generateWords(seedKey), wordChoice: newZipfChoice(wordCount, 1)}
	for _, group := range w.Groups {
		tables := groupTables{
			writers:    newZipfChoice(group.WriterCount, group.DeviceSkew),
			jobs:       newZipfChoice(group.JobCount, group.JobSkew),
			eventTypes: newMixChoice(group.EventMix),
			networks:   newMixChoice(group.NetworkMix),
			segments:   listRateSegments(group.Bursts, w.Duration),
		}
		for index := range group.StoreCount {
			tables.totalStoreWeight += getZipfWeight(index, group.StoreSkew)
		}
		g.groups = append(g.groups, tables)
	}
	return g
}

func listRateSegments(bursts []Burst, duration time.Duration) []rateSegment {
	ends := []time.Duration{duration}
	for _, burst := range bursts {
		ends = append(ends, min(burst.Start, duration), min(burst.End, duration))
	}
	slices.Sort(ends)
	var segments []rateSegment
	for _, end := range slices.Compact(ends) {
		segment := rateSegment{end.Seconds(), 1}
		for _, burst := range bursts {
			if burst.Start < end && end <= burst.End {
				segment.factor *= burst.Factor
			}
		}
		segments = append(segments, segment)
	}
	return segments
}

// Store generates the devices and events of one store.
type Store struct {
	Workload          *Workload
	Group             *Group
	GroupIndex, Index int
	// EventRate is in events per second, outside bursts.
	EventRate    float64
	PreloadCount int

	generator                                   *Generator
	tables                                      *groupTables
	key, deviceKey, jobKey, liveKey, preloadKey streamKey
}

// NewStore returns store storeIndex of group groupIndex. It takes constant time.
func (g *Generator) NewStore(groupIndex, storeIndex int) *Store {
	group, tables := g.Workload.Groups[groupIndex], &g.groups[groupIndex]
	key := g.seedKey.addText("/").addText(group.Name).addIndex(storeIndex).addText("/")
	countStream := Stream(key.addText("preload_count"))
	return &Store{
		Workload: g.Workload, Group: group, GroupIndex: groupIndex, Index: storeIndex,
		EventRate:    group.EventRate * float64(group.StoreCount) * getZipfWeight(storeIndex, group.StoreSkew) / tables.totalStoreWeight,
		PreloadCount: group.PreloadEvents.DrawCount(&countStream),
		generator:    g, tables: tables,
		key: key, deviceKey: key.addText("device"), jobKey: key.addText("job"), liveKey: key.addText("live"), preloadKey: key.addText("preload"),
	}
}

// FormatStoreName returns "<group name>-<store index>".
func FormatStoreName(group *Group, storeIndex int) string {
	return group.Name + "-" + strconv.Itoa(storeIndex)
}

// Name returns the result of FormatStoreName.
func (s *Store) Name() string { return FormatStoreName(s.Group, s.Index) }

// NewStream returns the stream "<name>/<index>/…" of the store.
func (s *Store) NewStream(name string, indexes ...int) Stream {
	key := s.key.addText(name)
	for _, index := range indexes {
		key = key.addIndex(index)
	}
	return Stream(key)
}

// GetJobID returns the UUID of a job.
func (s *Store) GetJobID(jobIndex int) string {
	stream := Stream(s.jobKey.addIndex(jobIndex))
	return stream.drawUUID()
}

// Interval is the period [Start, End).
type Interval struct{ Start, End time.Duration }

// Device describes a device, or a reader that has its own link.
type Device struct {
	Index   int
	ID      string
	Network *Network
	// OfflinePeriods has one entry for each rule that applies, cut at the workload's
	// duration. Periods may overlap.
	OfflinePeriods []Interval
	StartsOffline  bool
	// StartSeq is the number of preloaded events that the device has at time 0.
	StartSeq int
	// PendingCount is the number of its pending events at time 0.
	PendingCount int
}

// GetDevice returns device deviceIndex.
func (s *Store) GetDevice(deviceIndex int) Device {
	stream := Stream(s.deviceKey.addIndex(deviceIndex))
	device := Device{Index: deviceIndex, ID: stream.drawUUID(), StartSeq: s.PreloadCount}
	device.Network = s.Group.NetworkMix[s.tables.networks.drawIndex(&stream)].Value
	for ruleIndex, rule := range s.Group.OfflineRules {
		if deviceIndex < rule.FirstDevice || deviceIndex >= rule.FirstDevice+rule.DeviceCount {
			continue
		}
		stream = s.NewStream("offline", ruleIndex, deviceIndex)
		period := Interval{rule.From, min(ToDuration(rule.UntilSeconds.Draw(&stream)), s.Workload.Duration)}
		if rule.StartsOffline {
			device.StartsOffline = true
			device.StartSeq -= min(s.PreloadCount, rule.BacklogEvents.DrawCount(&stream))
			device.PendingCount = rule.PendingEvents.DrawCount(&stream)
		}
		if rule.StartsOffline || period.Start < period.End {
			device.OfflinePeriods = append(device.OfflinePeriods, period)
		}
	}
	return device
}

// Reader describes one reader of a store.
type Reader struct {
	Rule *ReaderRule
	// Device is the device that the reader reads through or, if Rule.Network is
	// set, the reader's own link.
	Device Device
}

// ListReaders returns the readers of the store in the order of their rules.
func (s *Store) ListReaders() []Reader {
	var readers []Reader
	nextIndex := s.Group.DeviceCount
	for ruleIndex := range s.Group.ReaderRules {
		rule := &s.Group.ReaderRules[ruleIndex]
		for index := range rule.ReaderCount {
			if rule.Network == nil {
				readers = append(readers, Reader{rule, s.GetDevice(rule.FirstDevice + index)})
				continue
			}
			device := s.GetDevice(nextIndex)
			device.Network = rule.Network
			readers, nextIndex = append(readers, Reader{rule, device}), nextIndex+1
		}
	}
	return readers
}

// drawEvent draws the writer too if writer is negative.
func (s *Store) drawEvent(stream Stream, seconds float64, writer int) Event {
	if writer < 0 {
		writer = s.tables.writers.drawIndex(&stream)
	}
	eventType := s.Group.EventMix[s.tables.eventTypes.drawIndex(&stream)].Value
	job := s.Group.assignJob(s.tables.jobs.drawIndex(&stream), writer)
	return Event{Time: ToDuration(seconds), Writer: writer, Job: job, Type: eventType, store: s, stream: stream}
}

func (s *Store) drawPastEvent(stream Stream, index, eventCount, writer int) Event {
	seconds := (float64(index-eventCount) + stream.Draw()) * preloadInterval
	return s.drawEvent(stream, seconds, writer)
}

// GetPreloadEvent returns preloaded event index, which has sequence number index+1.
func (s *Store) GetPreloadEvent(index int) Event {
	return s.drawPastEvent(Stream(s.preloadKey.addIndex(index)), index, s.PreloadCount, -1)
}

// GetPendingEvent returns event index of those that are pending on device at time 0.
func (s *Store) GetPendingEvent(device *Device, index int) Event {
	return s.drawPastEvent(s.NewStream("pending", device.Index, index), index, device.PendingCount, device.Index)
}

// Schedule generates the live events of a store in order. It is not safe for
// concurrent use.
type Schedule struct {
	store                    *Store
	arrivals                 Stream
	seconds                  float64
	segmentIndex, eventIndex int
}

// NewSchedule returns a Schedule that is positioned before live event 0.
func (s *Store) NewSchedule() Schedule { return Schedule{store: s, arrivals: s.NewStream("arrivals")} }

// Next returns the next event, or false if none is due before the workload's duration.
func (s *Schedule) Next() (Event, bool) {
	remaining := s.arrivals.DrawExponential(1)
	for segments := s.store.tables.segments; s.segmentIndex < len(segments); s.segmentIndex++ {
		segment := segments[s.segmentIndex]
		rate := s.store.EventRate * segment.factor
		integral := float64(rate * (segment.endSeconds - s.seconds))
		if remaining < integral {
			s.seconds = min(s.seconds+remaining/rate, math.Nextafter(segment.endSeconds, 0))
			s.eventIndex++
			return s.store.drawEvent(Stream(s.store.liveKey.addIndex(s.eventIndex-1)), s.seconds, -1), true
		}
		remaining, s.seconds = remaining-integral, segment.endSeconds
	}
	return Event{}, false
}

// LiveEvents yields the live events of the store with their indexes.
func (s *Store) LiveEvents() iter.Seq2[int, Event] {
	return func(yield func(int, Event) bool) {
		schedule := s.NewSchedule()
		for index := 0; ; index++ {
			if event, isFound := schedule.Next(); !isFound || !yield(index, event) {
				return
			}
		}
	}
}
