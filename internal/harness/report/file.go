package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

func isCompressed(path string) bool { return filepath.Ext(path) == ".gz" }

// WriteFile calls Finish and writes the JSON form to path, with gzip if path ends in ".gz".
func (r *Report) WriteFile(path string) (err error) {
	r.Finish()
	var buffer bytes.Buffer
	if isCompressed(path) {
		compressor := gzip.NewWriter(&buffer)
		err = errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close())
	} else {
		encoder := json.NewEncoder(&buffer)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(r)
	}
	if err == nil {
		err = os.WriteFile(path, buffer.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}

// ReadFile reads the result of WriteFile.
func ReadFile(path string) (*Report, error) {
	report := new(Report)
	data, err := os.ReadFile(path)
	var reader io.Reader = bytes.NewReader(data)
	if err == nil && isCompressed(path) {
		reader, err = gzip.NewReader(reader)
	}
	if err == nil {
		err = json.NewDecoder(reader).Decode(report)
	}
	if err == nil && (report.FormatVersion < minFormatVersion || report.FormatVersion > FormatVersion) {
		err = fmt.Errorf("format_version is %d, expected %d to %d", report.FormatVersion, minFormatVersion, FormatVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read report %s: %w", path, err)
	}
	return report, nil
}
