package chart

import (
	"cmp"
	"image/color"
	"math"

	"gonum.org/v1/plot"

	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/history"
	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

var companyColors = []color.Color{orange, blue, green, lightOrange, lightBlue, color.RGBA{204, 121, 167, 255}, color.Black}

// buildFleetPanels returns each class's share and latency, and each company's cores and egress.
func buildFleetPanels(result *report.Report) (panels [][]*plot.Plot) {
	addCompanyPanel := func(label string, getValue func(second report.Second, company string) float64) {
		panel := newPanel(result, label, true)
		for company := range len(result.CPUCores) {
			name := fleet.FormatCompanyName(company)
			points := mapTimeline(result, func(second report.Second) float64 { return getValue(second, name) })
			addSeries(panel, name, companyColors[company%len(companyColors)], points)
		}
		panels = append(panels, []*plot.Plot{panel})
	}
	for class := range history.ClassCount {
		if result.LatencyByClass[class.String()].Count == 0 {
			continue
		}
		addCompanyPanel(class.String()+" within deadline, %", func(second report.Second, company string) float64 {
			if share, hasOperations := second.DeadlineShare.ByCompany[company][class.String()]; hasOperations {
				return 100 * share
			}
			return math.NaN()
		})
		panels = append(panels, []*plot.Plot{buildClassPanel(result, class.String())})
	}
	addCompanyPanel("cores", func(second report.Second, company string) float64 { return second.CPUCores[company] })
	if len(result.EgressMbitPerSecond) > 0 {
		addCompanyPanel("egress, Mbit/s", func(second report.Second, company string) float64 {
			return second.EgressMbitPerSecond[company]
		})
	}
	return panels
}

func buildClassPanel(result *report.Report, class string) *plot.Plot {
	panel := newPanel(result, class+" latency, ms", false)
	addLatency := func(name string, lineColor color.Color, getMs func(report.ClassLatency) *float64) {
		addSeries(panel, name, lineColor, mapTimeline(result, func(second report.Second) float64 {
			if latency := second.LatencyByClass[class]; latency.Count > 0 {
				return max(1, *cmp.Or(getMs(latency), new(math.NaN())))
			}
			return math.NaN()
		}))
	}
	addLatency("p99", blue, func(latency report.ClassLatency) *float64 { return latency.P99Ms })
	addLatency("p50", lightBlue, func(latency report.ClassLatency) *float64 { return latency.P50Ms })
	if result.LatencyByClass[class].FloorMs > 0 {
		addLatency("network floor", color.Black, func(latency report.ClassLatency) *float64 { return &latency.FloorMs })
	}
	setLogarithmicAxis(panel, 10)
	return panel
}
