package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

// curve is what the plot shows of one system.
type curve struct {
	Label  string       `json:"label"`
	Peak   float64      `json:"peak"`
	Points [][2]float64 `json:"points"` // grants a second offered, and the p99 in ms
}

func (c comparison) curves() (all []curve) {
	for _, r := range c.Results {
		one := curve{Label: r.Label, Peak: r.Peak.Achieved}
		for _, phase := range r.Sweep {
			one.Points = append(one.Points, [2]float64{phase.GrantsPerS, p99(phase)})
		}
		all = append(all, one)
	}
	return all
}

// draw plots a directory's curves.json as peers.svg, if any curve has points.
func draw(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, "curves.json"))
	if err != nil {
		return err
	}
	var curves []curve
	if err := json.Unmarshal(text, &curves); err != nil {
		return fmt.Errorf("curves.json: %w", err)
	}
	p := plot.New()
	p.Add(plotter.NewGrid())
	for i, r := range curves {
		var points plotter.XYs
		for _, point := range r.Points {
			if min(point[0], point[1]) > 0 {
				points = append(points, plotter.XY{X: point[0], Y: point[1]})
			}
		}
		if points == nil {
			continue
		}
		line, marks, err := plotter.NewLinePoints(points)
		if err != nil {
			return err
		}
		color := plotutil.DarkColors[i%len(plotutil.DarkColors)]
		line.Color, marks.Color, marks.Shape = color, color, plotutil.Shape(i)
		line.Width = 1.5
		p.Add(line, marks)
		p.Legend.Add(fmt.Sprintf("%s: peak %.0f/s", r.Label, r.Peak), line, marks)
	}
	if p.X.Min > p.X.Max {
		return nil
	}
	p.X.Label.Text, p.Y.Label.Text = "grants a second offered", "p99 from due to acknowledged, ms"
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.TickerFunc(decades)
		axis.Min, axis.Max = math.Pow(10, math.Floor(math.Log10(axis.Min))), axis.Max*1.3
	}
	p.Legend.Top, p.Legend.Left, p.Legend.Padding = true, true, 2
	return p.Save(8*vg.Inch, 5*vg.Inch, filepath.Join(dir, "peers.svg"))
}

// decades labels the powers of ten without exponents.
func decades(low, high float64) []plot.Tick {
	ticks := plot.LogTicks{}.Ticks(low, high)
	for i, t := range ticks {
		if !t.IsMinor() {
			ticks[i].Label = fmt.Sprintf("%.*f", max(0, -int(math.Round(math.Log10(t.Value)))), t.Value)
		}
	}
	return ticks
}
