package chart

import (
	"cmp"
	"image/color"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
)

// maxLabeledFaultCount is how many labels fit across a panel.
const maxLabeledFaultCount = 30

// faultMarks is a plot.Plotter that draws a line at the start of each fault, and a band while it lasts.
type faultMarks struct {
	faults    []fault.Record
	hasLabels bool
}

func (m faultMarks) Plot(canvas draw.Canvas, panel *plot.Plot) {
	convertX, _ := panel.Transforms(&canvas)
	convertTime := func(milliseconds float64) vg.Length { return min(convertX(milliseconds/1000), canvas.Max.X) }
	faults := slices.SortedStableFunc(slices.Values(m.faults), func(a, b fault.Record) int { return cmp.Compare(a.AtMs, b.AtMs) })
	bottom, top := canvas.Min.Y, canvas.Max.Y
	for _, record := range faults {
		if record.EndMs != nil {
			left, right := convertTime(record.AtMs), convertTime(*record.EndMs)
			canvas.FillPolygon(color.Gray{Y: 238}, []vg.Point{{X: left, Y: bottom}, {X: right, Y: bottom}, {X: right, Y: top}, {X: left, Y: top}})
		}
	}
	label := panel.Legend.TextStyle
	label.Font.Size, label.Color, label.Rotation, label.XAlign, label.YAlign = vg.Points(8), color.Gray{Y: 70}, math.Pi/2, draw.XRight, draw.YTop
	nextLabelX := canvas.Min.X
	for _, record := range faults {
		left := convertTime(record.AtMs)
		canvas.StrokeLine2(draw.LineStyle{Color: gray, Width: vg.Points(0.6)}, left, bottom, left, top)
		if m.hasLabels && len(faults) <= maxLabeledFaultCount {
			nextLabelX = max(nextLabelX, left+vg.Points(1))
			canvas.FillText(label, vg.Point{X: nextLabelX, Y: top - vg.Points(2)}, cmp.Or(record.Mode, string(record.Action)))
			nextLabelX += label.Font.Size + vg.Points(1)
		}
	}
}
