package membership

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"

	"github.com/wistera/lineal/internal/base/atomicfile"
)

// checksumKey names the field with the CRC-32 of all other fields. The files of release 0.4.0 and earlier lack it.
const checksumKey = "checksum"

// computeChecksum returns the other fields of a JSON object, its stored checksum or nil, and the checksum of those fields.
func computeChecksum(data []byte) (fields map[string]json.RawMessage, stored, computed json.RawMessage, err error) {
	if err := json.Unmarshal(data, &fields); err != nil {
		return nil, nil, nil, err
	}
	stored = fields[checksumKey]
	delete(fields, checksumKey)
	canonical, err := json.Marshal(fields)
	return fields, stored, strconv.AppendUint(nil, uint64(crc32.ChecksumIEEE(canonical)), 10), err
}

// writeCheckedJSON replaces the file at path by the JSON object of content, with a checksum.
func writeCheckedJSON(path string, content any) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	fields, _, checksum, err := computeChecksum(data)
	if err != nil {
		return err
	}
	fields[checksumKey] = checksum
	if data, err = json.Marshal(fields); err != nil {
		return err
	}
	return atomicfile.Replace(path, data)
}

// readCheckedJSON is the inverse of writeCheckedJSON.
func readCheckedJSON(path string, content any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	_, stored, computed, err := computeChecksum(data)
	if err != nil {
		return err
	}
	if stored != nil && string(stored) != string(computed) {
		return fmt.Errorf("checksum is %s, expected %s", computed, stored)
	}
	return json.Unmarshal(data, content)
}
