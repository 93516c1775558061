package lean

import (
	"context"
	"os"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

var hasStandby = os.Getenv("EXP_STANDBY") != ""

// standby is a paused connection to another replica, whose Restart tells of a new leader.
type standby struct {
	device *Device
	socket socket
}

func (d *Device) openStandby(welcome *wire.Welcome) {
	if !hasStandby || d.hasStandby {
		return
	}
	for _, url := range d.config.URLs {
		if url == d.primary.attempt.URL {
			continue
		}
		d.hasStandby = true
		token, _ := d.config.GetToken(context.Background())
		hello := d.machine.NewHello(token)
		hello.ContactIntervalMs = 60_000
		go func() {
			opened, err := dialSocket(context.Background(), &d.config, url, nil)
			if err != nil {
				return
			}
			d.beginStep()
			defer d.endStep()
			s := &standby{d, *opened}
			s.socket.setReceiver(s)
			data, _ := (&wire.ClientEnvelope{Messages: []*wire.ClientMessage{{Body: &wire.ClientMessage_Hello{Hello: hello}}}}).MarshalVT()
			s.socket.writeFrame(opcodeBinary, data)
			_ = s.socket.receive(s)
		}()
		return
	}
}

func (s *standby) Run() {
	s.device.beginStep()
	defer s.device.endStep()
	if s.socket.receive(s) != nil {
		s.socket.abort()
	}
}

func (s *standby) recordInput() {}

func (s *standby) handleMessage(data []byte) error {
	var envelope wire.ServerEnvelope
	_ = envelope.UnmarshalVT(data)
	for _, message := range envelope.GetMessages() {
		if d := s.device; message.GetRestart() != nil && d.primary != nil && d.now.Sub(d.primary.inputTime) > 500*time.Millisecond {
			d.primary.inputTime = d.now.Add(-9 * time.Second)
		}
	}
	return nil
}
