// Package chart draws a report's latency and throughput over time, with its faults.
package chart

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/rivenmoor/heptad/internal/testing/harness/report"
)

const (
	chartWidth  = 10 * vg.Inch
	panelHeight = 2.6 * vg.Inch
	// minLatencyMs keeps zero off the logarithmic axis.
	minLatencyMs = 0.01
)

// These colors remain distinct under the common color vision deficiencies.
var (
	blue        = color.RGBA{0, 114, 178, 255}
	lightBlue   = color.RGBA{86, 180, 233, 255}
	orange      = color.RGBA{213, 94, 0, 255}
	lightOrange = color.RGBA{240, 175, 60, 255}
	green       = color.RGBA{0, 158, 115, 255}
	gray        = color.RGBA{170, 170, 170, 255}
)

// CheckPath returns an error unless path has the extension of a supported format.
func CheckPath(path string) error {
	if extension := filepath.Ext(path); extension != ".svg" && extension != ".png" {
		return fmt.Errorf("the chart file is %q, expected the extension .svg or .png", path)
	}
	return nil
}

// Save writes the chart of result to path.
func Save(result *report.Report, path string) error {
	if err := CheckPath(path); err != nil {
		return err
	}
	if len(result.Timeline) == 0 {
		return errors.New("the report has no timeline to draw")
	}
	panels := [][]*plot.Plot{{buildLatencyPanel(result)}, {buildThroughputPanel(result)}}
	if result.Fleet != nil {
		panels = buildFleetPanels(result)
	}
	if result.Flatness != nil {
		panels = append(panels, []*plot.Plot{buildResourcePanel(result)})
	}
	panels[0][0].Title.Text, panels[len(panels)-1][0].X.Label.Text = result.Workload, "seconds"
	canvas, err := draw.NewFormattedCanvas(chartWidth, panelHeight*vg.Length(len(panels)), strings.TrimPrefix(filepath.Ext(path), "."))
	if err != nil {
		return err
	}
	page := draw.New(canvas)
	page.SetColor(color.White)
	page.Fill(page.Path())
	padding := vg.Points(8)
	tiles := draw.Tiles{Rows: len(panels), Cols: 1, PadY: padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: legendWidth}
	for row, areas := range plot.Align(panels, tiles, page) {
		panels[row][0].Draw(areas[0])
	}
	var content bytes.Buffer
	if _, err := canvas.WriteTo(&content); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

// legendWidth is the margin at the right of the panels.
const legendWidth = 1.2 * vg.Inch

func newPanel(result *report.Report, label string, hasFaultLabels bool) *plot.Plot {
	panel := plot.New()
	panel.Y.Label.Text, panel.X.Min, panel.X.Max = label, 0, float64(len(result.Timeline))
	panel.Legend.Top, panel.Legend.XOffs = true, legendWidth-vg.Points(6)
	for _, style := range []*draw.TextStyle{
		&panel.Title.TextStyle, &panel.Legend.TextStyle, &panel.X.Label.TextStyle, &panel.Y.Label.TextStyle, &panel.X.Tick.Label, &panel.Y.Tick.Label,
	} {
		style.Font.Variant, style.Font.Size = "Sans", vg.Points(10)
	}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 225}
	panel.Add(faultMarks{faults: result.Faults, hasLabels: hasFaultLabels}, grid)
	return panel
}

// addSeries draws a line that is interrupted where Y is NaN.
func addSeries(panel *plot.Plot, name string, lineColor color.Color, points plotter.XYs) {
	style := draw.LineStyle{Color: lineColor, Width: vg.Points(1.2)}
	for start, end := 0, 0; end <= len(points); end++ {
		if end == len(points) || math.IsNaN(points[end].Y) {
			if end > start {
				panel.Add(&plotter.Line{XYs: points[start:end], LineStyle: style})
			}
			start = end + 1
		}
	}
	panel.Legend.Add(name, &plotter.Line{LineStyle: style})
}

func mapTimeline(result *report.Report, getValue func(report.Second) float64) (points plotter.XYs) {
	for _, second := range result.Timeline {
		points = append(points, plotter.XY{X: float64(second.Second) + 0.5, Y: getValue(second)})
	}
	return points
}

func buildLatencyPanel(result *report.Report) *plot.Plot {
	panel := newPanel(result, "latency, ms", true)
	addClass := func(name string, tailColor, medianColor color.Color, getClass func(report.Classes) report.Latency) {
		if getClass(result.Classes).Count == 0 {
			return
		}
		mapPercentile := func(getPercentile func(report.Latency) *float64) plotter.XYs {
			return mapTimeline(result, func(second report.Second) float64 {
				if class := getClass(second.Classes); class.Count > 0 {
					return max(minLatencyMs, *cmp.Or(getPercentile(class), new(math.NaN())))
				}
				return math.NaN()
			})
		}
		addSeries(panel, name+" p99", tailColor, mapPercentile(func(class report.Latency) *float64 { return class.P99Ms }))
		addSeries(panel, name+" p50", medianColor, mapPercentile(func(class report.Latency) *float64 { return class.P50Ms }))
	}
	addClass("write", orange, lightOrange, func(classes report.Classes) report.Latency { return classes.Write })
	addClass("read", blue, lightBlue, func(classes report.Classes) report.Latency { return classes.Read })
	setLogarithmicAxis(panel, 1)
	return panel
}

// setLogarithmicAxis extends the axis to whole decades, from maxStart or below, which gives each grid line a label.
func setLogarithmicAxis(panel *plot.Plot, maxStart float64) {
	panel.Y.Min = math.Pow(10, math.Floor(math.Log10(min(panel.Y.Min, maxStart))))
	panel.Y.Max = math.Pow(10, math.Ceil(math.Log10(max(panel.Y.Max, 10*maxStart))))
	panel.Y.Scale, panel.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
}

func buildThroughputPanel(result *report.Report) *plot.Plot {
	panel := newPanel(result, "1,000 operations/s", false)
	addCount := func(name string, lineColor color.Color, getCount func(report.Latency) int) {
		addSeries(panel, name, lineColor, mapTimeline(result, func(second report.Second) float64 {
			return float64(getCount(second.Read)+getCount(second.Write)) / 1000
		}))
	}
	addCount("offered", gray, func(class report.Latency) int { return class.Count })
	addCount("failed", orange, func(class report.Latency) int { return class.ErrorCount })
	addCount("on time", green, func(class report.Latency) int { return class.Count - class.LateCount })
	panel.Y.Min, panel.Y.Max = 0, 1.1*panel.Y.Max
	return panel
}

func buildResourcePanel(result *report.Report) *plot.Plot {
	panel := newPanel(result, "largest replica, MiB", false)
	var memory, disk plotter.XYs
	for _, sample := range result.Resources {
		highest := sample.GetReplicaMaximum()
		memory = append(memory, plotter.XY{X: sample.Second, Y: report.ConvertToMiB(highest.MemoryBytes)})
		disk = append(disk, plotter.XY{X: sample.Second, Y: report.ConvertToMiB(highest.DiskBytes)})
	}
	addSeries(panel, "disk", orange, disk)
	addSeries(panel, "resident", blue, memory)
	panel.X.Min, panel.X.Max, panel.Y.Min, panel.Y.Max = 0, float64(len(result.Timeline)), 0, 1.1*max(panel.Y.Max, 1)
	return panel
}
