// The map's still layer: cells, nodes and faults. It is drawn when the data or the view changes.

import { surface } from "./dom.js";
import { colours, faultOf } from "./words.js";

/** @import { Node } from "./api.js" */
/** @import { Camera } from "./camera.js" */
/** @import { Layout, Point } from "./layout.js" */

const heatStops = ["#141d38", "#2a3a86", "#7048b6", "#d66f9c"];
const heatSteps = 16;
const heat = Array.from({ length: (heatStops.length - 1) * heatSteps }, (_, i) => {
  const stop = Math.floor(i / heatSteps);
  return `color-mix(in srgb, ${heatStops[stop]}, ${heatStops[stop + 1]} ${((i % heatSteps) * 100) / heatSteps}%)`;
});

/** @param {Node[]} nodes @param {Layout} layout @param {Camera} camera */
export function drawCells(nodes, layout, camera) {
  const { pen } = surface("cells");
  const cellPixels = layout.spacing * camera.scale;
  const edges = nodes.filter((node) => node.kind === "edge");
  // The floors keep an idle cluster dark and small.
  const busiest = Math.max(20, ...edges.map((node) => node.calls_per_s));
  const fullest = Math.max(20, ...edges.map((node) => node.owned));
  const shown = nodes.flatMap((node) => {
    const place = layout.places.get(node.name);
    if (!place) return [];
    return [{ node, at: camera.toScreen(place), cell: place.cell, fault: faultOf(node) }];
  });
  /** @param {Point[]} cell */
  const outline = (cell) => {
    pen.beginPath();
    for (const { x, y } of cell.map((corner) => camera.toScreen(corner))) pen.lineTo(x, y);
    pen.closePath();
  };

  Object.assign(pen, { lineJoin: "round", strokeStyle: colours.night, lineWidth: Math.min(3, cellPixels / 18) });
  for (const { node, cell, fault } of shown) {
    outline(cell);
    const warmth = (node.calls_per_s / busiest) ** 0.7;
    pen.fillStyle = fault?.tone === "bad" ? "#05060b" : (heat[Math.round(warmth * (heat.length - 1))] ?? "");
    pen.fill();
    pen.stroke();
  }

  const largest = Math.min(13, cellPixels / 5);
  pen.textAlign = "center";
  for (const { node, at, cell, fault } of shown) {
    const regional = node.kind === "regional";
    const colour = fault ? colours[fault.tone] : regional ? colours.regional : colours.text;
    const radius = regional ? Math.max(4, largest * 0.75) : largest * (0.25 + 0.75 * Math.sqrt(node.owned / fullest));
    Object.assign(pen, { strokeStyle: colour, fillStyle: regional ? colours.night : colour, lineWidth: 1.5 });
    if (fault) {
      outline(cell);
      pen.stroke();
    }
    pen.beginPath();
    if (regional) {
      for (const [x = 0, y = 0] of [
        [0, -1],
        [1, 0],
        [0, 1],
        [-1, 0],
      ])
        pen.lineTo(at.x + x * radius, at.y + y * radius);
      pen.closePath();
    } else {
      pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
    }
    pen.fill();
    if (regional) pen.stroke();
    if (cellPixels > 44) {
      pen.fillStyle = fault || regional ? colour : "#dbe5ffb0";
      pen.fillText(node.name, at.x, at.y + radius + 13);
    }
  }

  Object.assign(pen, { fillStyle: colours.dim, font: "600 12px Inter, system-ui, sans-serif", letterSpacing: "2px" });
  for (const metro of layout.metros) {
    const { x, y } = camera.toScreen({ x: metro.x, y: metro.y - metro.height / 2 });
    pen.fillText(metro.name.toUpperCase(), x, y - 12);
  }
}
