# Two congestion controls ignored class weights

**Found by** an independent study of a shared fabric.

**How it showed.** Under `hpcc` the class with the larger weight ended last. Under `rccc`, classes that met at a receiver had strict priority whatever their weights.

**Causes.** HPCC's telemetry is a whole port's rate, bytes and queue, and it keeps queues empty, so the switch seldom has classes to choose among. A receiver always granted to the highest class first.

**Fix.** A receiver has a line for each class, and chooses among them with the switch's own `Weights`. A control that reads telemetry is refused with weights, if several classes have traffic.
To give HPCC each class's share of a link, a switch would have to guess which classes are active while their queues are empty. That would be a new control, and not the paper's.

**Test.** `each_congestion_control_follows_the_weights_or_is_refused`, for every control, at a link between switches and at a receiver's.
