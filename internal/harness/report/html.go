package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/wistera/lineal/internal/harness/checker"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"number":    formatNumber,
	"count":     func(value any) string { return numberPrinter.Sprint(value) },
	"mebibytes": func(size int64) string { return formatNumber(float64(size) / (1 << 20)) },
	"join":      strings.Join,
	"ordinal":   func(index int) int { return index + 1 },
	"rules":     func() []checker.Rule { return checker.Rules },
	"charts":    buildCharts,
	"row":       func(name string, values Distribution) distributionRow { return distributionRow{name, &values} },
}).Parse(pageSource))

var numberPrinter = message.NewPrinter(language.English)

// formatNumber keeps about three significant digits of a small value.
func formatNumber(value float64) string {
	switch {
	case value >= 100 || value == math.Trunc(value):
		return numberPrinter.Sprintf("%.0f", value)
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

type distributionRow struct {
	Name string
	*Distribution
}

// WriteHTMLFile calls Finish and writes a page that needs no other file and no script.
func (r *Report) WriteHTMLFile(path string) error {
	r.Finish()
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, r)
	if err == nil {
		err = os.WriteFile(path, page.Bytes(), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write HTML report: %w", err)
	}
	return nil
}
