# Why updates are refused on crowded hosts

Date: 2027-01-10

## The question

[On 75 machines](first-run-with-credit.md), 7% of the updates were refused at a light load, and the first load mostly waited. Which rule refuses them, and what are the windows then?
One machine shows refusals too, but only under pauses that we make up. What the delays of real hosts look like decides the design, so the trace is taken on a small cluster of them.
