package peerwire

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func drawValue(random *rand.Rand, empty protoreflect.Value) protoreflect.Value {
	number := random.Uint64() >> random.IntN(70)
	switch empty.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(number%2 == 1)
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(number))
	case int32:
		return protoreflect.ValueOf(int32(number))
	case int64:
		return protoreflect.ValueOf(int64(number))
	case uint32:
		return protoreflect.ValueOf(uint32(number))
	case uint64:
		return protoreflect.ValueOf(number)
	case string:
		return protoreflect.ValueOf(strings.Repeat("é", int(number%100)))
	case []byte:
		return protoreflect.ValueOf([]byte(strings.Repeat("\xff", int(number%200))))
	}
	fillMessage(random, empty.Message())
	return empty
}

// fillMessage sets about half of the fields.
func fillMessage(random *rand.Rand, message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for _, index := range random.Perm(fields.Len()) {
		switch field := fields.Get(index); {
		case random.IntN(2) == 0:
		case field.IsList():
			list := message.Mutable(field).List()
			for range random.IntN(4) {
				list.Append(drawValue(random, list.NewElement()))
			}
		default:
			message.Set(field, drawValue(random, message.NewField(field)))
		}
	}
}

// An Envelope reaches the messages of package wire too. A codec that was not generated again would lose a new field.
func TestGeneratedCodecsMatchReflectionAndCopyTheirInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		expected, decoded := &Envelope{}, &Envelope{}
		fillMessage(random, expected.ProtoReflect())
		data, err := expected.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, proto.Unmarshal(data, decoded))
		require.True(t, proto.Equal(expected, decoded), "MarshalVT of %v", expected)

		data, err = proto.Marshal(expected)
		require.NoError(t, err)
		decoded.Reset()
		require.NoError(t, decoded.UnmarshalVT(data))
		clear(data) // The transport reuses its buffers.
		require.True(t, proto.Equal(expected, decoded), "UnmarshalVT of %v", expected)
	}
}
